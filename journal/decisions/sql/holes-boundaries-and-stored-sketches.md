# Holes in frames, word boundaries and stored sketches

Status: current

In short: each reuses what was there: the segment tree, the automaton's states, and the registers of `approx_count_distinct`.

**`EXCLUDE`.** A frame with a hole is the merge of two stretches, and under `TIES` of the row too. So every aggregate has it, in memory, on disk and over ranges. Subtracting the hole would serve only exact sums.
A range's gap belongs to a frame if the frame spans it and the hole does not. `first_value` and its kin would need to search past the hole in a neighbour's outline, and are refused.

**`\y`, `\m`, `\M`, `\Y`.** RE2's `\b` knows only ASCII, so it would call the end of `caf` in `café` a boundary. Our automaton's state now remembers whether it has just read a word's character, and a match that waits at a boundary is settled by the next one. Patterns with no boundary have the same states as before. Lazy patterns are searched by RE2, so those are refused where the matched text matters.

**Sketches.** The state's own text was not fit to store, since it is free to change with the wire format. A stored sketch has a first byte for its form, and a test pins two of them. `hll_union_agg` has the model of `approx_count_distinct`, a map's greatest entries, whose laws assume that adding a row cannot fail. So a scalar checks the bytes beforehand.

**Not built: fields of a Parquet struct as `s.field`.** A struct is read as `JSONB`, which has no types for its fields, and `->>` already reads them.
