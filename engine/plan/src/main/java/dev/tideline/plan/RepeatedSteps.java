package dev.tideline.plan;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the parts of a plan that occur more than once, as when a WITH query is read twice. Equal parts get one number. */
public final class RepeatedSteps {
    public static final RepeatedSteps NONE = new RepeatedSteps();

    private final IdentityHashMap<Plan, Integer> numbers = new IdentityHashMap<>();
    private final Map<Plan, Integer> byShape = new HashMap<>();
    private final List<List<Plan>> copies = new ArrayList<>();

    /** For each number, how many different steps read it, or read it in different places. */
    private final List<Integer> readers = new ArrayList<>();

    private RepeatedSteps() {}

    /** A recursion runs its steps again and again, so nothing in a plan that has one counts as repeated. */
    public static RepeatedSteps of(Plan root) {
        List<Plan> leaves = new ArrayList<>();
        addLeaves(root, leaves);
        Set<Long> tables = new HashSet<>();
        boolean scansTwice = false;
        for (Plan leaf : leaves) {
            if (leaf instanceof Plan.WorkTable) {
                return NONE;
            }
            scansTwice |=
                    leaf instanceof Plan.Scan scan && !tables.add(scan.table().id());
        }
        if (!scansTwice) {
            return NONE;
        }
        RepeatedSteps steps = new RepeatedSteps();
        steps.number(root);
        return steps;
    }

    /** Whether the step is repeated, and not just because all that reads it is. */
    public boolean hasManyReaders(Plan step) {
        Integer number = numbers.get(step);
        return number != null && readers.get(number) > 1;
    }

    /** All the steps that equal this one. Equal steps get the very same list. */
    public List<Plan> copies(Plan step) {
        Integer number = numbers.get(step);
        return number == null ? List.of(step) : copies.get(number);
    }

    public List<Plan> all() {
        return copies.stream().map(List::getFirst).filter(this::hasManyReaders).toList();
    }

    private int number(Plan step) {
        Integer known = numbers.get(step);
        if (known != null) {
            return known;
        }
        List<Plan> inputs = new ArrayList<>(2);
        for (Plan input : step.inputs()) {
            inputs.add(new Plan.RemoteSource(number(input), List.of()));
        }
        int number = byShape.computeIfAbsent(Plans.withInputs(step, inputs), _ -> {
            inputs.forEach(input -> {
                int read = ((Plan.RemoteSource) input).id();
                readers.set(read, readers.get(read) + 1);
            });
            copies.add(new ArrayList<>());
            readers.add(0);
            return copies.size() - 1;
        });
        copies.get(number).add(step);
        numbers.put(step, number);
        return number;
    }

    private static void addLeaves(Plan step, List<Plan> leaves) {
        if (step instanceof Plan.Leaf) {
            leaves.add(step);
        }
        for (Plan input : step.inputs()) {
            addLeaves(input, leaves);
        }
    }
}
