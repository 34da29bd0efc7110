package dev.tideline.dataflow.protocol;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.spill.Spill;

/** A batch on its way from a holder. One that was on disk travels as it was stored, and is decoded only for use. */
public sealed interface Page {
    /** Roughly what its rows take once they are decoded. */
    long rowBytes();

    long retainedBytes();

    /** Its number of rows. */
    int size();

    Batch rows();

    /** In the form that the reader's network thread can pass on without decoding it. */
    default Page encoded() {
        return this instanceof Plain
                ? new Encoded(Spill.encode(rows()), rowBytes(), size(), Selection.Hashes.ALL)
                : this;
    }

    record Plain(Batch rows) implements Page {
        @Override
        public int size() {
            return rows.size();
        }

        @Override
        public long rowBytes() {
            return Batches.rowBytes(rows);
        }

        @Override
        public long retainedBytes() {
            return Batches.bytes(rows);
        }
    }

    /**
     * @param hashes where all its rows lie, so that a reducer can put it in a slice, or on disk, without decoding it
     */
    record Encoded(byte[] bytes, long rowBytes, int size, Selection.Hashes hashes) implements Page {
        @Override
        public long retainedBytes() {
            return bytes.length;
        }

        @Override
        public Batch rows() {
            return Spill.decode(bytes);
        }
    }
}
