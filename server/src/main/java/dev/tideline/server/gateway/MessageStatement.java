package dev.tideline.server.gateway;

import dev.tideline.catalog.state.SourceDefinition;
import dev.tideline.catalog.state.TransactionStep;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.table.MessageTarget;
import dev.tideline.server.kafka.KafkaMessage;
import dev.tideline.sql.Statement;
import java.util.List;

/** The statements of a source's transaction. {@link MessageWrites} runs them. */
public sealed interface MessageStatement extends Statement.Internal {
    /** Whether an error is of the classes that values and constraints raise. */
    static boolean mayBeOfAMessage(SqlException error) {
        return error.state().code().matches("2[123]...");
    }

    record MoveOffsets(TransactionStep.Advance step) implements MessageStatement {}

    /** Deletes the rows that have the keys of the tombstones among the messages. */
    record DeleteKeys(SourceDefinition source, MessageTarget target, List<KafkaMessage> messages)
            implements MessageStatement {}

    /**
     * For a table of rejects there is an error for each message, and otherwise none.
     *
     * @param isInTurn every row meets the table's keys, even if a later one replaces it. Its {@link DeleteKeys} then comes after it.
     */
    record AddRows(
            SourceDefinition source,
            MessageTarget target,
            List<KafkaMessage> messages,
            List<String> errors,
            boolean isInTurn)
            implements MessageStatement {}
}
