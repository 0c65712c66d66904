# TEA15: Whether groups added up depended on their names

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestGivenRights/sum` in test/contract
- Cost: none

## How it showed

A member of three groups whose sum was one token had to choose between two roles, unless one group was renamed.

## Cause

Each group joined the first role that it fitted, and roles were never joined again.

## Fix

The sum of all is taken if each of its scopes on each of its datasets comes from some group.
