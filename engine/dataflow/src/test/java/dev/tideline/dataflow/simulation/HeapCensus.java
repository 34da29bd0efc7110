package dev.tideline.dataflow.simulation;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** What engines keep alive, which shows a leak that no budget is charged for. */
public final class HeapCensus {
    private HeapCensus() {}

    /** How many objects of each class these nodes reach, through the engine's fields and through collections. */
    public static Map<String, Integer> of(List<SimulatedNode> nodes) throws IllegalAccessException {
        Map<String, Integer> counts = new TreeMap<>();
        Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        List<Object> pending = new ArrayList<>();
        nodes.forEach(node -> pending.add(node.engine()));
        while (!pending.isEmpty()) {
            Object next = pending.removeLast();
            if (next != null && seen.add(next)) {
                counts.merge(next.getClass().getName(), 1, Integer::sum);
                switch (next) {
                    case Map<?, ?> map -> {
                        pending.addAll(map.keySet());
                        pending.addAll(map.values());
                    }
                    // Some of the engine's own lists make their elements only when asked.
                    case Collection<?> elements when !isOfTheEngine(next.getClass()) -> pending.addAll(elements);
                    case Object[] elements -> pending.addAll(Arrays.asList(elements));
                    default -> addFields(next, pending);
                }
            }
        }
        return counts;
    }

    private static void addFields(Object owner, List<Object> pending) throws IllegalAccessException {
        for (Class<?> type = owner.getClass(); isOfTheEngine(type); type = type.getSuperclass()) {
            for (Field field : type.getDeclaredFields()) {
                if (!Modifier.isStatic(field.getModifiers()) && !field.getType().isPrimitive()) {
                    field.setAccessible(true);
                    pending.add(field.get(owner));
                }
            }
        }
    }

    private static boolean isOfTheEngine(Class<?> type) {
        return type.getPackageName().startsWith("dev.tideline")
                && !type.getPackageName().equals(HeapCensus.class.getPackageName());
    }
}
