// What the signed-in token may do, so that the page offers nothing that would be refused.
import {createContext} from 'preact';
import {useContext} from 'preact/hooks';
import type {Me} from './signin';

export const SignedIn = createContext<Me | undefined>(undefined);

/** useMayEdit is about rules, silences and dashboards. While the token's rights are not known it is true, and the cluster decides. */
export const useMayEdit = () => useContext(SignedIn)?.scopes.some((scope) => scope === 'edit' || scope === 'manage') ?? true;
