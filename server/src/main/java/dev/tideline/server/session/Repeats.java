package dev.tideline.server.session;

import dev.tideline.sql.Planner.Parameter;
import java.util.List;

/**
 * Further runs of the current INSERT that arrived with it, as a driver's batch does. The statement may add the rows of the first few,
 * which then count as having run, under its snapshot. All others run in the usual way, and so does any that would fail.
 */
public interface Repeats {
    Repeats NONE = new Repeats() {
        @Override
        public Iterable<List<Parameter>> values() {
            return List.of();
        }

        @Override
        public void take(int count) {
            throw new IllegalStateException("There are no repeats");
        }

        @Override
        public int taken() {
            return 0;
        }
    };

    /** Of each, in order. They are decoded as they are asked for. */
    Iterable<List<Parameter>> values();

    /** Says that so many have each added one row. */
    void take(int count);

    int taken();
}
