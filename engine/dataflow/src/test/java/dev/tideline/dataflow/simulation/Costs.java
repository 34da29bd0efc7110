package dev.tideline.dataflow.simulation;

/**
 * Makes simulated time follow the work, for questions of how long a query takes. Without it, any task takes about a
 * millisecond. What a node receives is paid for by its next task, which is usually the one that reduces it.
 */
public record Costs(int cores, long nanosPerMorsel, long nanosPerByteSent, long nanosPerByteReceived) {}
