package dev.tideline.server.console;

import com.fasterxml.jackson.databind.util.RawValue;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.DeepStack;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.Zone;
import dev.tideline.columns.text.ValueText;
import dev.tideline.dataflow.gateway.Progress;
import dev.tideline.dataflow.protocol.Errors;
import dev.tideline.plan.explain.Explain;
import dev.tideline.server.access.Account;
import dev.tideline.server.access.FairShares;
import dev.tideline.server.session.BoundsReport;
import dev.tideline.server.session.Database;
import dev.tideline.server.session.EffectCalls;
import dev.tideline.server.session.Request;
import dev.tideline.server.session.Rows;
import dev.tideline.server.session.Session;
import dev.tideline.server.wire.ConnectionMemory;
import dev.tideline.server.wire.EncodedRows;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Runs the editor's statements in a session of their own. Only "final" says that all of them ended well. */
final class Script {
    enum Mode {
        RUN,
        EXPLAIN,
        ANALYZE,
        /** It is only parsed, to see that a link may carry it. */
        CHECK
    }

    /** A page can hold only so much. Later rows are counted, so the query still runs to its end. */
    private static final int MOST_ROWS = 10_000;

    private static final int MOST_CHARACTERS = 8 << 20;
    private static final int LONGEST_VALUE = 2000;

    private record Heading(String name, String kind, int scale, boolean number) {}

    private final Browser browser;
    private final Mode mode;
    /** For the last statement's rows, which are shown too. */
    private final Optional<Download.Format> file;

    private final FairShares shares;
    /** Where the statement at hand begins in the editor's text. */
    private int offset;

    private int rowsLeft;
    private int charactersLeft;

    Script(Browser browser, Mode mode, Optional<Download.Format> file, FairShares shares) {
        this.file = file;
        this.shares = shares;
        this.browser = browser;
        this.mode = mode;
    }

    void run(String sql, Database database, Account account) throws IOException {
        Session session = new Session(database, account, browser, Map.of("tideline.bounds", "on"));
        try (ConnectionMemory memory = new ConnectionMemory(shares, account.id());
                session) {
            memory.charge(this, ConnectionMemory.parsedBytes(sql));
            session.interruption().run(() -> runAll(sql, session, memory));
        } catch (RuntimeException | AssertionError | OutOfMemoryError | StackOverflowError failure) {
            fail(session.untoldCommit().tell(Errors.forClient("A statement from the console", failure)));
        }
    }

    private void runAll(String sql, Session session, ConnectionMemory memory) throws IOException {
        // As on the SQL port, a syntax error anywhere means that nothing runs.
        List<Statements.Part> parts = Statements.locate(sql);
        List<Request> requests = parts.stream().map(this::parse).toList();
        if (mode == Mode.CHECK) {
            if (!requests.stream()
                    .allMatch(request -> onlyReads(request)
                            && EffectCalls.in(request.statement()).isEmpty())) {
                throw SqlException.notSupported("A link to anything but queries and SET");
            }
            browser.send("final", "");
            return;
        }
        if (file.isPresent() && !requests.stream().allMatch(Script::onlyReads)) {
            throw SqlException.notSupported("A download of anything but a query");
        }
        browser.send("reads", requests.stream().allMatch(Script::onlyReads));
        browser.giveTickets(requests.stream()
                        .filter(request -> request.statement() instanceof Statement.Query)
                        .count()
                == 1);
        String tag = "";
        for (int index = 0; index < parts.size(); index++) {
            offset = parts.get(index).offset();
            boolean hadChanges = session.hasUnsavedChanges();
            tag = run(requests.get(index), index == parts.size() - 1, session);
            if (index < parts.size() - 1 && !onlyReads(requests.get(index)) && !tag.isEmpty()) {
                browser.send("done", tag);
            }
            if (hadChanges && tag.equals("COMMIT")) {
                browser.send("saved", index + 1);
                session.untoldCommit().markTold();
            }
            memory.charge(session, session.heldBytes());
            session.interruption().stopClock();
        }
        commit(session);
        browser.report();
        browser.send("final", tag);
    }

    private static boolean onlyReads(Request request) {
        Statement statement = request.statement();
        return statement instanceof Statement.Read
                || statement instanceof Statement.SetSetting
                || statement instanceof Statement.Explain explain && explain.subject() instanceof Statement.Read;
    }

    private static void commit(Session session) {
        session.endImplicitBlock();
        if (session.hasUnsavedChanges()) {
            throw new SqlException(
                    SqlState.ACTIVE_TRANSACTION, "The last transaction has no COMMIT, so its changes were not saved.");
        }
    }

    private Request parse(Statements.Part part) {
        offset = part.offset();
        String text = part.text();
        Statement statement = part.parse();
        if (mode == Mode.RUN || mode == Mode.CHECK || statement instanceof Statement.SetSetting) {
            return new Request(text, statement, List.of()).inFormats(List.of());
        }
        Statement.Read query = switch (statement) {
            case Statement.Read plain -> plain;
            case Statement.Explain explain when explain.subject() instanceof Statement.Read plain -> plain;
            default -> throw SqlException.notSupported("EXPLAIN of anything but a query");
        };
        return new Request(text, new Statement.Explain(query, true, mode == Mode.ANALYZE, false), List.of());
    }

    /** Returns the command tag, which is empty for a statement that has rows. */
    private String run(Request request, boolean isLast, Session session) throws IOException {
        browser.follow(() -> new Progress(List.of()), () -> BoundsReport.NOTHING);
        browser.send("start", true);
        browser.stopIfGone();
        Optional<Rows> opened = session.open(request, () -> isLast);
        if (opened.isEmpty()) {
            String tag = session.execute(request, () -> isLast);
            if (browser.takeReturned().orElse(null) instanceof Rows returned) {
                try (returned) {
                    show(returned, session.settings().timeZone(), Optional.empty());
                }
            }
            return tag;
        }
        try (Rows rows = opened.get()) {
            if (mode != Mode.RUN) {
                browser.send("plan", new RawValue((String) rows.next(1).row(0).getFirst()));
            } else if (isLast || file.isEmpty()) {
                show(rows, session.settings().timeZone(), file);
            }
            return "";
        }
    }

    /** Charts and spreadsheets need dates in ISO's style. */
    private void show(Rows rows, Zone ofSession, Optional<Download.Format> format) throws IOException {
        Zone zone = ofSession.showingIso();
        rows.running().filter(running -> !running.hidesWork()).ifPresent(running -> {
            Explain explain =
                    new Explain(running.certificate(), running.query().plan(), List.of(), _ -> Optional.empty());
            browser.send("plan", new RawValue(DeepStack.call(() -> explain.json(Optional.empty()))));
            browser.follow(
                    running.query()::progress,
                    () -> BoundsReport.of(running.query().outlook(), rows.columns(), zone));
        });
        browser.send(
                "columns",
                rows.columns().stream()
                        .map(column -> new Heading(
                                column.name(),
                                column.type().kind().name(),
                                column.type().scale(),
                                column.type().isNumber() || column.type().equals(Type.REAL)))
                        .toList());
        rowsLeft = MOST_ROWS;
        charactersLeft = MOST_CHARACTERS;
        Download download = format.isPresent() ? new Download(browser, format.get(), rows.columns()) : null;
        for (Batch batch = rows.next(Batch.USUAL_ROWS); batch != null; batch = rows.next(Batch.USUAL_ROWS)) {
            if (rows.encoding().isPresent() && (download != null || hasRoom())) {
                batch = EncodedRows.decode(batch, rows.columns(), ofSession);
            }
            List<List<String>> texts = new ArrayList<>();
            for (int row = 0; row < batch.size() && (download != null || hasRoom()); row++) {
                String[] whole = texts(rows.columns(), batch.row(row), zone);
                if (download != null) {
                    download.row(whole);
                }
                if (hasRoom()) {
                    texts.add(shown(whole));
                }
            }
            if (!texts.isEmpty()) {
                browser.send("rows", texts);
            }
            browser.count(batch.size());
            browser.flushRows();
            browser.stopIfGone();
        }
        if (download != null) {
            download.finish();
        }
    }

    private boolean hasRoom() {
        return rowsLeft > 0 && charactersLeft > 0;
    }

    /** Numbers go as text too, since JavaScript's would round them. */
    private static String[] texts(List<Column> columns, List<Object> values, Zone zone) {
        String[] texts = new String[values.size()];
        Arrays.setAll(texts, column -> ValueText.format(columns.get(column).type(), values.get(column), zone));
        return texts;
    }

    private List<String> shown(String[] row) {
        List<String> texts = new ArrayList<>();
        for (String text : row) {
            texts.add(text == null || text.length() <= LONGEST_VALUE ? text : text.substring(0, LONGEST_VALUE) + "…");
            charactersLeft -= text == null ? 1 : texts.getLast().length() + 1;
        }
        rowsLeft--;
        return texts;
    }

    private void fail(SqlException error) {
        browser.fail(error, error.position() > 0 ? offset + error.position() - 1 : -1);
    }
}
