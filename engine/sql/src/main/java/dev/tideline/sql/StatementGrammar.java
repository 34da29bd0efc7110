package dev.tideline.sql;

import dev.tideline.columns.SqlException;
import dev.tideline.sql.parse.CorrectionGrammar;
import dev.tideline.sql.parse.QueryGrammar;
import dev.tideline.sql.syntax.Token;
import dev.tideline.sql.syntax.Tokens;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** Tells the statements apart by their first words. */
final class StatementGrammar {
    /** @param rest reads what follows the words */
    private record Form(List<String> words, Function<Tokens, Statement> rest) {
        Form(String words, Function<Tokens, Statement> rest) {
            this(List.of(words.split(" ")), rest);
        }
    }

    private static final List<Form> FORMS = List.of(
            new Form("alter aggregate", AggregateStatements::alter),
            new Form("alter connection", ConnectionGrammar::alter),
            new Form("alter default privileges", GrantStatements::alterDefaultPrivileges),
            new Form(
                    "alter foreign table", tokens -> AlterStatements.alter(tokens, ObjectStatement.Kind.FOREIGN_TABLE)),
            new Form("alter function", FunctionStatements::alter),
            new Form("alter location", LocationStatements::alter),
            new Form(
                    "alter materialized view",
                    tokens -> AlterStatements.alter(tokens, ObjectStatement.Kind.MATERIALIZED_VIEW)),
            new Form("alter node", StatementGrammar::alterNode),
            new Form("alter policy", PolicyStatements::alter),
            new Form("alter schema", tokens -> AlterStatements.alter(tokens, ObjectStatement.Kind.SCHEMA)),
            new Form("alter source", SourceGrammar::alter),
            new Form("alter table", tokens -> AlterStatements.alter(tokens, ObjectStatement.Kind.TABLE)),
            new Form("alter type", EnumStatements::alter),
            new Form("alter view", tokens -> AlterStatements.alter(tokens, ObjectStatement.Kind.VIEW)),
            new Form("backup", OperatorStatements::backUp),
            new Form("analyse", SessionStatements::analyze),
            new Form("analyze", SessionStatements::analyze),
            new Form("close", SessionStatements::close),
            new Form("comment on function", FunctionStatements::comment),
            new Form("comment on", AlterStatements::comment),
            new Form("copy", CopyStatements::read),
            new Form("create aggregate", AggregateStatements::create),
            new Form("create connection", ConnectionGrammar::create),
            new Form("create foreign table", ForeignStatements::create),
            new Form("create function", tokens -> FunctionStatements.create(tokens, false)),
            new Form("create or replace function", tokens -> FunctionStatements.create(tokens, true)),
            new Form("create index", tokens -> IndexStatements.create(tokens, false)),
            new Form("create unique index", tokens -> IndexStatements.create(tokens, true)),
            new Form("create location", LocationStatements::create),
            new Form("create materialized view", MaterializedViewStatements::create),
            new Form("create policy", PolicyStatements::create),
            new Form("create schema", GrantStatements::createSchema),
            new Form("create source", tokens -> SourceGrammar.create(tokens, false)),
            new Form("create or replace source", tokens -> SourceGrammar.create(tokens, true)),
            new Form("create type", EnumStatements::create),
            new Form("create", TableStatements::createRelation),
            new Form("deallocate", SessionStatements::deallocate),
            new Form("declare", SessionStatements::declare),
            new Form("discard", SessionStatements::discard),
            new Form("drop aggregate", AggregateStatements::drop),
            new Form("drop connection", ConnectionGrammar::drop),
            new Form("drop foreign table", tokens -> TableStatements.drop(tokens, ObjectStatement.Kind.FOREIGN_TABLE)),
            new Form("drop function", FunctionStatements::drop),
            new Form("drop index", IndexStatements::drop),
            new Form("drop location", LocationStatements::drop),
            new Form("drop materialized view", MaterializedViewStatements::drop),
            new Form("drop policy", PolicyStatements::drop),
            new Form("drop schema", GrantStatements::dropSchema),
            new Form("drop source", SourceGrammar::drop),
            new Form("drop table", tokens -> TableStatements.drop(tokens, ObjectStatement.Kind.TABLE)),
            new Form("drop type", EnumStatements::drop),
            new Form("drop view", tokens -> TableStatements.drop(tokens, ObjectStatement.Kind.VIEW)),
            new Form("expire backups", OperatorStatements::expire),
            new Form("execute", SessionStatements::execute),
            new Form("explain", StatementGrammar::explain),
            new Form("fetch", SessionStatements::fetch),
            new Form("grant", tokens -> GrantStatements.grant(tokens, true)),
            new Form("lock", SessionStatements::lock),
            new Form("prepare", SessionStatements::prepare),
            new Form("reassign owned by", GrantStatements::reassignOwned),
            new Form("refresh materialized view", MaterializedViewStatements::refresh),
            new Form("reset", SessionStatements::reset),
            new Form("restore backup", OperatorStatements::restore),
            new Form("revoke", tokens -> GrantStatements.grant(tokens, false)),
            new Form("salvage table", OperatorStatements::salvage),
            new Form("set", SessionStatements::set),
            new Form("show backups", OperatorStatements::showBackups),
            new Form("show", SessionStatements::show),
            new Form("subscribe", SubscribeStatements::subscribe),
            new Form("truncate", CorrectionStatements::truncate),
            new Form("unlisten", SessionStatements::unlisten),
            new Form("undrop table", TableStatements::undrop),
            new Form("verify backup", OperatorStatements::verify));

    /** PostgreSQL has these, and we do not. */
    private static final Set<String> OTHER_COMMANDS = Set.of("""
            alter call checkpoint cluster comment create do drop import listen load \
            move notify reassign refresh reindex security vacuum""".split(" "));

    private StatementGrammar() {}

    static Statement read(Tokens tokens) {
        if (CorrectionGrammar.isNext(tokens)) {
            return CorrectionStatements.correct(tokens);
        }
        if (CorrectionGrammar.verb(tokens).is("insert")) {
            return TableStatements.insert(tokens);
        }
        if (QueryGrammar.startsQuery(tokens.peek())) {
            return TableStatements.queryOrSelectInto(tokens);
        }
        return TransactionStatements.read(tokens)
                .or(() -> UserStatements.read(tokens))
                .orElseGet(() -> byFirstWords(tokens));
    }

    private static Statement byFirstWords(Tokens tokens) {
        for (Form form : FORMS) {
            if (tokens.accept(form.words().toArray(String[]::new))) {
                return form.rest().apply(tokens);
            }
        }
        Token first = tokens.next();
        if (!first.isOneOf(OTHER_COMMANDS)) {
            throw first.syntaxError();
        }
        boolean needsObject = first.is("drop") || first.is("alter");
        throw first.notSupported(
                needsObject ? first.keyword() + " " + tokens.peek().keyword() : first.keyword());
    }

    private static Statement alterNode(Tokens tokens) {
        Token number = tokens.next();
        if (!number.text().matches("\\d{1,9}")) {
            throw number.syntaxError();
        }
        boolean drain = tokens.accept("drain");
        if (!drain) {
            tokens.expect("resume");
        }
        return new Statement.AlterNode(Integer.parseInt(number.text()), drain);
    }

    private static Statement explain(Tokens tokens) {
        boolean json = false;
        boolean analyze = false;
        boolean witness = false;
        if (tokens.sees("(") && !QueryGrammar.startsQuery(tokens.peek(1))) {
            for (Option option : tokens.list(() -> Option.read(tokens))) {
                switch (option.name()) {
                    case "format" -> json = option.choose("json", "text");
                    case "analyze" -> analyze = option.isOn();
                    case "witness" -> witness = option.isOn();
                    case "verbose", "costs", "timing", "summary", "buffers" -> {}
                    default -> throw SqlException.notSupported("The EXPLAIN option " + option.name());
                }
            }
        } else {
            analyze = tokens.accept("analyze");
            tokens.accept("verbose");
        }
        if (tokens.sees("explain")) {
            throw tokens.peek().syntaxError();
        }
        Statement subject = read(tokens);
        boolean stores = subject instanceof Statement.Insert
                || subject instanceof Statement.Correct
                || subject instanceof Statement.CreateTableAs;
        if (!(subject instanceof Statement.Read) && !stores) {
            throw SqlException.notSupported(
                    "EXPLAIN of anything but a query, INSERT, UPDATE, DELETE, MERGE or CREATE TABLE AS");
        }
        if (stores && analyze) {
            throw SqlException.notSupported("EXPLAIN ANALYZE of a statement that writes");
        }
        if (subject instanceof Statement.Subscribe && (analyze || witness)) {
            throw SqlException.notSupported("EXPLAIN of a subscription with ANALYZE or WITNESS");
        }
        if (witness && json) {
            throw SqlException.notSupported("EXPLAIN (WITNESS) in JSON");
        }
        return new Statement.Explain(subject, json, analyze, witness);
    }
}
