package dev.tideline.plan.physical;

import dev.tideline.plan.source.ScanInput;
import java.util.Map;

/**
 * How a query runs: which operations, where, and how rows move between them. Its exchanges cut it into stages.
 *
 * @param scans what each scan reads, by its node's id. Statistics prove that the rest holds no wanted row.
 */
public record PhysicalPlan(PhysicalNode root, Map<Integer, ScanInput> scans) {}
