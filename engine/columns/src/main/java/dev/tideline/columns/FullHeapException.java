package dev.tideline.columns;

/**
 * Work was stopped because the {@link Heap} was full. That is only a guess at who filled it, so beside other large
 * queries it deserves more tries.
 */
public final class FullHeapException extends MemoryShortageException {
    public FullHeapException() {
        super(
                "A node ran short of memory, and this query was using the most. Simplify it, or give the nodes more memory.");
    }
}
