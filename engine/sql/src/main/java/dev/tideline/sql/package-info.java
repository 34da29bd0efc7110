/** From SQL text to statements and logical plans. */
package dev.tideline.sql;
