# Bugs

One page for each: how it showed, its cause, the fix, its test, and what the fix cost.
