/** The tagged encoding of records that nodes store and send. */
package dev.tideline.columns.wire;
