package dev.tideline.server.spill;

import dev.tideline.columns.wire.Codec;

/** What a node asks of another that lends it some disk. A file's number is the borrower's choice. */
sealed interface LoanRequest {
    Codec<LoanRequest> CODEC = Codec.of(LoanRequest.class);

    /** The most that one request or reply carries. */
    int MOST_BYTES = 1 << 20;

    /** The first makes the file. The reply is how many more bytes the lender has room for. */
    record Append(long file, long position, byte[] bytes) implements LoanRequest {}

    record Read(long file, long position, int length) implements LoanRequest {}

    record Delete(long file) implements LoanRequest {}

    /** The borrower still needs this file. */
    record Renew(long file) implements LoanRequest {}
}
