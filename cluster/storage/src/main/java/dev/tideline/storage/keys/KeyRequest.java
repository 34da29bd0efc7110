package dev.tideline.storage.keys;

/** What a gateway sends to a holder of segments. */
sealed interface KeyRequest permits KeyQuestion, KeyRequest.Withdrawal {
    /** Nobody waits for that question's answer any longer. */
    record Withdrawal(long question) implements KeyRequest {}
}
