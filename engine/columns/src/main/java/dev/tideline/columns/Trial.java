package dev.tideline.columns;

/** Switches changes on and off in a running node, so that each can be timed alone. Not for release. */
public final class Trial {
private static volatile long bits = -1;
static { String file = System.getenv("TIDELINE_TRIAL"); if (file != null) { Thread.ofPlatform().daemon().start(() -> { while (true) { try { Thread.sleep(50); bits = Long.parseLong(java.nio.file.Files.readString(java.nio.file.Path.of(file)).trim()); } catch (Exception _) { } } }); } }
public static final class Ring { public boolean on; int next; final long[][] arrays = new long[24][4096];
public long[] take() { return next < 24 ? arrays[next++] : new long[4096]; } public void reset() { next = 0; } }
public static final ThreadLocal<Ring> RING = ThreadLocal.withInitial(Ring::new);
public static boolean on(int bit) { return (bits >> bit & 1) != 0; }
}
