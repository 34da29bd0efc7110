package dev.tideline.cli.client;

import dev.tideline.columns.SqlException;
import dev.tideline.server.wire.Memento;
import dev.tideline.server.wire.WireMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A session as of its last ReadyForQuery, by its node's word. A node that says nothing of it has it tied. They are decoded
 * only when need be, which spares a short command the loading of the decoder.
 */
final class SessionMementos {
    private static final int MOST_UNREAD = 16;

    private final List<WireMessage> coming = new ArrayList<>();
    private final List<WireMessage> unread = new ArrayList<>();
    private final Map<String, Memento.StatementKept> statements = new LinkedHashMap<>();
    private Memento.@Nullable NodeNews news;
    private Memento.SessionState state = new Memento.SessionState(List.of(), true);
    private boolean inBlock;
    private boolean hasUnknownState;

    SessionMementos(List<WireMessage> greeting) {
        greeting.stream().filter(message -> message.type() == Memento.TYPE).forEach(unread::add);
    }

    void hear(WireMessage memento) {
        coming.add(memento);
    }

    void ready(boolean isInBlock) {
        inBlock = isInBlock;
        unread.addAll(coming);
        coming.clear();
        if (unread.size() > MOST_UNREAD) {
            readAll();
        }
    }

    /** Empty if the session cannot go on elsewhere. */
    Optional<Memento.NodeNews> ifFree() {
        readAll();
        return inBlock || hasUnknownState || state.tied() ? Optional.empty() : Optional.ofNullable(news);
    }

    /** By name, each in a set that the caller may add to. */
    Map<String, Set<String>> statementTexts() {
        readAll();
        Map<String, Set<String>> texts = new HashMap<>();
        statements.forEach((name, kept) -> texts.put(name, new HashSet<>(Set.of(kept.text()))));
        return texts;
    }

    /** Returns what that node must be told. */
    List<WireMessage> moveTo(WireConnection node) {
        readAll();
        coming.clear();
        news = node.news().orElse(null);
        List<WireMessage> messages = new ArrayList<>(List.of(state.message()));
        statements.values().forEach(kept -> messages.add(kept.message()));
        return messages;
    }

    private void readAll() {
        for (WireMessage message : unread) {
            switch (decoded(message)) {
                case Memento.NodeNews latest -> news = latest;
                case Memento.SessionState latest -> state = latest;
                case Memento.StatementKept kept -> statements.put(kept.name(), kept);
                case Memento.StatementGone(String name) -> statements.remove(name);
                case Memento.ReadBegun _ -> {}
            }
        }
        unread.clear();
    }

    /** What a later build says of a session may be anything, so it is taken to tie it for good. */
    private Memento decoded(WireMessage message) {
        try {
            return Memento.read(message);
        } catch (SqlException _) {
            hasUnknownState = true;
            return state;
        }
    }
}
