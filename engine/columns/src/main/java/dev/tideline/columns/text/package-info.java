/** Values as text, in PostgreSQL's forms. */
package dev.tideline.columns.text;
