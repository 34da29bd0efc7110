package dev.tideline.catalog.state;

import java.util.ArrayList;
import java.util.List;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** An immutable map that forgets its oldest entries first. */
record Recent<K extends Comparable<K>, V>(PSortedMap<K, V> values, PSortedMap<Long, Stamped<K>> order) {
    record Stamped<K>(K key, long stamp) {}

    static <K extends Comparable<K>, V> Recent<K, V> empty() {
        return new Recent<>(TreePMap.<K, V>empty(), TreePMap.<Long, Stamped<K>>empty());
    }

    /** Null if there is none. */
    V get(K key) {
        return values.get(key);
    }

    /** The key must be new, and stamps must not fall. */
    Recent<K, V> plus(K key, V value, long stamp) {
        long next = order.isEmpty() ? 0 : order.lastKey() + 1;
        return new Recent<>(values.plus(key, value), order.plus(next, new Stamped<>(key, stamp)));
    }

    Recent<K, V> forgetBefore(long stamp) {
        Recent<K, V> rest = this;
        while (!rest.order.isEmpty() && rest.order.firstEntry().getValue().stamp() < stamp) {
            K oldest = rest.order.firstEntry().getValue().key();
            rest = new Recent<>(rest.values.minus(oldest), rest.order.minusFirstEntry());
        }
        return rest;
    }

    List<Stamped<K>> oldestFirst() {
        return new ArrayList<>(order.values());
    }
}
