package dev.tideline.server.wire;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.Zone;
import dev.tideline.columns.text.ValueText;
import dev.tideline.server.session.Request;
import dev.tideline.server.session.Session;
import dev.tideline.server.session.Signature;
import dev.tideline.server.wire.Memento.ResultHeading;
import dev.tideline.sql.Planner.Parameter;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;

/** A parsed statement. It is planned afresh for every execution, with that one's values and snapshot. */
final class Prepared {
    record Description(List<WireType> parameters, Optional<List<Column>> columns) {}

    /** Drivers prepare the statement again when they get this error. */
    static final String RESULT_CHANGED = "cached plan must not change result type";

    private static final long BYTES_PER_PARAMETER = 8;
    private static final long BYTES_PER_HEADING = 72;

    private final Excerpt source;
    private final LongConsumer charge;
    private final List<WireType> declaredTypes;

    /** A tree is a hundred times its text, and drivers keep hundreds of statements. So it is parsed again when need be. */
    private WeakReference<Statement> parsed;

    /** Whether a parameter's value may decide a decimal's precision and scale, which then differ from run to run. */
    private final boolean hasOpenDigits;

    private final int highestParameter;

    private List<WireType> inferredTypes;
    private List<ResultHeading> result;

    private Optional<Zone> preparedIn;
    private boolean hasFailed;
    private int revision;

    /** One that is not kept once it has run. */
    Prepared(Excerpt.Lexed lexed) {
        this(lexed, List.of(), Optional.empty(), _ -> {});
    }

    /** @param charge is told first of what more it will keep. A short text can have many columns and parameters. */
    Prepared(Excerpt.Lexed lexed, List<WireType> declaredTypes, Optional<Zone> zone, LongConsumer charge) {
        this.charge = charge;
        this.source = lexed.source();
        Statement statement = lexed.part().parse();
        this.highestParameter = lexed.part().highestParameter();
        this.parsed = new WeakReference<>(statement);
        this.hasOpenDigits = (statement instanceof Statement.Query query && query.computesFromParameters())
                || (statement instanceof Statement.MayReturn write
                        && write.returnsRows()
                        && write.parts().computesFromParameters());
        this.declaredTypes = declaredTypes;
        this.preparedIn = zone.filter(_ -> fixesItsConstants(statement));
    }

    /** PostgreSQL reads the constants of any other statement only when it runs. */
    private static boolean fixesItsConstants(Statement statement) {
        return statement instanceof Statement.Read
                || statement instanceof Statement.MayReturn
                || statement instanceof Statement.Declare
                || statement instanceof Statement.CreateTableAs
                || statement instanceof Statement.Explain;
    }

    Excerpt source() {
        return source;
    }

    void markFailed() {
        hasFailed = true;
        revision++;
    }

    /** PostgreSQL finds at the Parse many errors that we find later, so after one a driver may take the name to be free. */
    boolean holdsItsName() {
        return !hasFailed;
    }

    Request with(List<Parameter> parameters) {
        Statement statement = parsed.get();
        if (statement == null) {
            statement = Statements.parse(source.text());
            parsed = new WeakReference<>(statement);
        }
        return new Request(source.text(), statement, parameters, preparedIn);
    }

    Description describe(Session session) {
        Signature shape = session.describeWhole(with(declaredTypes.stream()
                .map(type -> ParameterDecoder.decode(type, false, null, Zone.UTC))
                .toList()));
        shape.columns().ifPresent(this::checkResult);
        List<Type> inferred = shape.parameterTypes();
        if (inferredTypes == null) {
            charge.accept(BYTES_PER_PARAMETER * inferred.size());
        }
        revision++;
        inferredTypes = new ArrayList<>();
        for (int i = 0; i < Math.max(declaredTypes.size(), inferred.size()); i++) {
            WireType fallback = i < inferred.size() ? WireType.of(inferred.get(i)) : WireType.TEXT;
            inferredTypes.add(declared(i) == WireType.UNKNOWN ? fallback : declared(i));
        }
        return new Description(inferredTypes, shape.columns().map(this::asDescribed));
    }

    /** A value that nothing uses is a mistake in the client, which may have meant it for another place. */
    void checkParameterCount(int given) {
        if (given > declaredTypes.size() && given > highestParameter) {
            throw new SqlException(
                    SqlState.PROTOCOL_VIOLATION,
                    "bind message supplies %d parameters, but the prepared statement requires %d"
                            .formatted(given, Math.max(declaredTypes.size(), highestParameter)));
        }
    }

    /** Text may leave its type open, but bytes mean nothing without the type that Describe gives. */
    WireType typeOf(int parameter, boolean binary, Session session) {
        if (!binary || declared(parameter) != WireType.UNKNOWN) {
            return declared(parameter);
        }
        return parameter < parameterTypes(session).size() && inferredTypes.get(parameter) != WireType.BPCHAR
                ? inferredTypes.get(parameter)
                : WireType.UNKNOWN;
    }

    /**
     * One that was inferred to be a CHAR, or an array of them, is bound with no type, as it was described. As a TEXT it might change the
     * result's.
     */
    Parameter leaveOpen(int parameter, Parameter read, Session session) {
        if (read.type() == null || declared(parameter) != WireType.UNKNOWN) {
            return read;
        }
        WireType inferred = parameterTypes(session).get(parameter);
        return inferred == WireType.BPCHAR || inferred == WireType.BPCHAR_ARRAY
                ? new Parameter(null, read.value() == null ? null : ValueText.format(read.type(), read.value()))
                : read;
    }

    /** Whether {@link #typeOf} would have to describe it first. */
    boolean lacksTypeOf(int parameter, boolean binary) {
        return binary && inferredTypes == null && declared(parameter) == WireType.UNKNOWN;
    }

    List<WireType> parameterTypes(Session session) {
        return inferredTypes == null ? describe(session).parameters() : inferredTypes;
    }

    /** Drivers round later results to the scale that they were told, so they are told none that may not last. */
    List<Column> asDescribed(List<Column> columns) {
        return columns.stream()
                .map(column -> hasOpenDigits && column.type().element().kind() == Type.Kind.DECIMAL
                        ? new Column(
                                column.name(),
                                column.type().isArray() ? Type.arrayOf(Type.numeric(0)) : Type.numeric(0),
                                column.nullable())
                        : column)
                .toList();
    }

    /** Drivers remember a result's columns, and would misread the rows of a table that was created anew. */
    void checkResult(List<Column> columns) {
        List<ResultHeading> now = asDescribed(columns).stream()
                .map(column -> new ResultHeading(
                        column.name(),
                        WireType.of(column.type()).oid,
                        column.type().modifier()))
                .toList();
        if (result == null) {
            promise(now);
        } else if (!result.equals(now)) {
            throw new SqlException(SqlState.NOT_SUPPORTED, RESULT_CHANGED);
        }
    }

    /** Whether a client has been told its columns. */
    boolean isDescribed() {
        return result != null;
    }

    /** Rises whenever its {@link #memento} may have changed. */
    int revision() {
        return revision;
    }

    Memento.StatementKept memento(String name) {
        return new Memento.StatementKept(
                name,
                source.text(),
                oids(declaredTypes),
                Optional.ofNullable(inferredTypes).map(Prepared::oids),
                Optional.ofNullable(result),
                hasFailed,
                preparedIn.map(Zone::saved));
    }

    /** Holds it to what another node has told the client. */
    void restore(Memento.StatementKept kept) {
        kept.inferred().ifPresent(oids -> {
            charge.accept(BYTES_PER_PARAMETER * oids.size());
            inferredTypes = oids.stream().map(WireType::ofOid).toList();
        });
        kept.result().ifPresent(this::promise);
        hasFailed = kept.hasFailed();
        preparedIn = kept.preparedIn().map(Zone::ofSaved);
    }

    private void promise(List<ResultHeading> headings) {
        charge.accept(headings.stream()
                .mapToLong(heading -> BYTES_PER_HEADING + 2L * heading.name().length())
                .sum());
        result = headings;
        revision++;
    }

    private static List<Integer> oids(List<WireType> types) {
        return types.stream().map(type -> type.oid).toList();
    }

    private WireType declared(int parameter) {
        return parameter < declaredTypes.size() ? declaredTypes.get(parameter) : WireType.UNKNOWN;
    }
}
