# Keeping one tenant from slowing the others
