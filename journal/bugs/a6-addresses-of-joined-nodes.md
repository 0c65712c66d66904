# A6: Changing addresses stranded every node that had joined

- Status: fixed
- Kind: hang
- Test: `TestTheFileDecidesTheAddressOfANodeThatJoined` in internal/control
- Cost: none
- Upgrade: To change a joined node's address, change it in every host's cluster file. Adding the node again no longer overrides the file.

## How it showed

With the founders replaced, the ports were changed in the cluster file of a stopped cluster. Nothing was served again.

## Cause

Only founders took their addresses from the file. Each node found the control log, and then replaced the good addresses with the old ones in it.

## Fix

The file decides the addresses of every member that it lists, and is read again at each change of members. Adding a member again under addresses other than the file's is refused.
