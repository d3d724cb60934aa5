# Late rounds as the evidence of an overload

## The problem

The controller cut the share only if a gateway saw a queue, or if three very large rounds in a row were late. A narrow link to position 2 therefore [aborted every round](bugs/bug-401-narrow-links-that-shed-nobody.md), and shed nobody.

## The rule

A round is *overdue* if it has not ended 0.45 periods after its deadline, just before the next one's uploads. If the round before it aborted while every position was up, or its own intake logs fell behind, the share then falls at once.
