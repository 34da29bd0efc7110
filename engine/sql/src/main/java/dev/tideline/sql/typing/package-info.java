/** The types of literals, operators and functions. */
package dev.tideline.sql.typing;
