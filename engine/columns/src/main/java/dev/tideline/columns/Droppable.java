package dev.tideline.columns;

import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.SoftReference;
import java.lang.ref.WeakReference;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * A value that no budget counts, and that can be made again. It is kept until the {@link Heap} needs the room, or until it may
 * hold erased rows. A soft reference alone would not do: a node's collector clears those only instead of failing, and the alarm comes before that.
 * Thread-safe, though threads that race may each make a value.
 */
public final class Droppable<T> {
    /** Those that have a value. Weak, so that a value goes with its owner. */
    private static final Set<Reference<Droppable<?>>> FILLED = ConcurrentHashMap.newKeySet();

    private static final ReferenceQueue<Droppable<?>> OWNERLESS = new ReferenceQueue<>();

    /** Soft, for work that fills the heap without heeding the alarm. */
    private volatile SoftReference<T> kept;

    public T get(Supplier<T> make) {
        SoftReference<T> held = kept;
        T value = held == null ? null : held.get();
        if (value == null) {
            value = make.get();
            keep(value);
        }
        return value;
    }

    public static void dropAll() {
        for (Reference<Droppable<?>> entry : FILLED) {
            // Removed first, so that a value which is kept meanwhile is either dropped here or listed again.
            FILLED.remove(entry);
            if (entry.get() instanceof Droppable<?> filled) {
                filled.drop();
            }
        }
    }

    private synchronized void keep(T value) {
        if (kept == null) {
            for (Reference<?> gone = OWNERLESS.poll(); gone != null; gone = OWNERLESS.poll()) {
                FILLED.remove(gone);
            }
            FILLED.add(new WeakReference<>(this, OWNERLESS));
        }
        kept = new SoftReference<>(value);
    }

    public synchronized void drop() {
        kept = null;
    }
}
