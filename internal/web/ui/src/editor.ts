// The SQL editor. It is a bundle of its own, since it is larger than all the rest, and most visits never need it.
import {
  acceptCompletion,
  autocompletion,
  closeBrackets,
  ifNotIn,
  type Completion,
  type CompletionSource,
} from '@codemirror/autocomplete';
import {defaultKeymap, history, historyKeymap} from '@codemirror/commands';
import {PostgreSQL} from '@codemirror/lang-sql';
import {bracketMatching, HighlightStyle, syntaxHighlighting} from '@codemirror/language';
import {EditorView, keymap} from '@codemirror/view';
import {tags} from '@lezer/highlight';

export interface Options {
  text: string;
  /** Gives the datasets and fields to offer in a statement. */
  names(statement: string): Promise<Completion[]>;
  onChange(text: string): void;
  onRun(): void;
}

export interface Editor {
  setText(text: string): void;
  destroy(): void;
}

const keywords = `SELECT,FROM,WHERE,GROUP BY,ORDER BY,HAVING,LIMIT,DISTINCT,FILTER,WITHIN GROUP,BETWEEN,ILIKE,LIKE,IS NULL,IS NOT NULL,\
CASE,WHEN,THEN,ELSE,END,WITH,JOIN,LEFT JOIN,UNION ALL,OVER,PARTITION BY,DESC,EXPLAIN,interval`;
const functions = `count,sum,avg,min,max,percentile_disc,approx_percentile,approx_count_distinct,first,last,string_agg,stddev,date_bin,\
date_trunc,now,search,coalesce,nullif,round,floor,lower,length,substr,split_part,regexp_match,lag,lead,row_number,generate_series`;
const macros = '$range,$from,$to,$step,$variables';

const completions = (list: string, type: string) => list.split(',').map((label) => ({label, type}));
const vocabulary = [
  ...completions(keywords, 'keyword'),
  ...completions(functions, 'function'),
  ...completions(macros, 'constant'),
];

const colors = HighlightStyle.define([
  {tag: [tags.keyword, tags.typeName], color: 'var(--accent)'},
  {tag: tags.string, color: 'var(--good)'},
  {tag: [tags.number, tags.bool, tags.null], color: 'var(--warn)'},
  {tag: tags.comment, color: 'var(--muted)'},
]);

const theme = EditorView.theme({
  '&.cm-focused': {outline: 'none'},
  '.cm-scroller': {fontFamily: 'var(--mono)', maxHeight: '50vh'},
  '.cm-content': {minHeight: '110px', caretColor: 'var(--text)'},
  '.cm-tooltip': {background: 'var(--card)', border: '1px solid var(--line)'},
});

export function createEditor(host: HTMLElement, {text, names, onChange, onRun}: Options): Editor {
  // In a shadow root the editor's styles are constructed sheets. Elsewhere they are a <style>, which the page's policy forbids.
  const root = host.attachShadow({mode: 'open'});
  const run = () => {
    onRun();
    return true;
  };
  const complete: CompletionSource = async (context) => {
    const word = context.matchBefore(/[a-z_$][\w.]*/i);
    if (!word && !context.explicit) return null;
    return {
      from: word?.from ?? context.pos,
      options: [...(await names(context.state.doc.toString())), ...vocabulary],
      validFor: /^[\w.$]*$/,
    };
  };
  const view = new EditorView({
    doc: text,
    root,
    parent: root,
    extensions: [
      keymap.of([{key: 'Mod-Enter', run}, {key: 'Tab', run: acceptCompletion}, ...defaultKeymap, ...historyKeymap]),
      history(),
      closeBrackets(),
      bracketMatching(),
      PostgreSQL.language,
      autocompletion({
        icons: false,
        override: [ifNotIn(['String', 'QuotedIdentifier', 'LineComment', 'BlockComment'], complete)],
      }),
      syntaxHighlighting(colors),
      theme,
      EditorView.lineWrapping,
      EditorView.contentAttributes.of({'aria-label': 'SQL'}),
      EditorView.updateListener.of((update) => update.docChanged && onChange(update.state.doc.toString())),
    ],
  });
  return {
    setText(text) {
      if (text !== view.state.doc.toString()) view.dispatch({changes: {from: 0, to: view.state.doc.length, insert: text}});
    },
    destroy: () => view.destroy(),
  };
}
