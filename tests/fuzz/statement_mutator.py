"""Derives statements from valid ones by exchanging tokens, bracketed phrases and clauses of one kind."""

import collections
import re

TOKEN = re.compile(r"""\$(\w*)\$.*?\$\1\$|[eE]?'(?:[^']|'')*'|"[^"]*"|\$?\d+(?:\.\d+)?|\w+|::"""
                   r"""|[-+*/<>=~!@#%^&|?]+|\S""", re.DOTALL)
CLAUSE_WORDS = {"FROM", "WHERE", "GROUP", "HAVING", "ORDER", "LIMIT", "RETURNING", "UNION", "EXCEPT", "JOIN",
                "ON", "SET", "VALUES", "SELECT", "FOR", "DEFAULT", "AS", "ADD", "OVER"}
BOUNDARY_VALUES = ["NULL", "0", "(-1)", "2147483647", "(-2147483648)", "9223372036854775807", "1e308", "''",
                   "'NaN'", "'infinity'", "'{}'", "'{NULL}'", "$1", "ROW(1, NULL)", "ARRAY[1, NULL]", "'é'",
                   "DEFAULT", "count(*)", "generate_series(1, 2)", "(SELECT 1)", "rank() OVER ()"]


def split_tokens(text):
    return [match[0] for match in TOKEN.finditer(text)]


def list_phrases(tokens):
    """Returns (kind, start index, end index) tuples. Phrases of one kind are usually interchangeable."""
    phrases, open_indexes = [], []
    for index, token in enumerate(tokens):
        if token == "(":
            open_indexes.append(index)
        elif token == ")" and open_indexes:
            start_index = open_indexes.pop()
            is_query = tokens[start_index + 1] in ("SELECT", "VALUES", "WITH")
            phrases.append(("query" if is_query else "list", start_index, index + 1))
            if tokens[start_index - 1].islower():
                phrases.append(("function", start_index - 1, start_index))
                phrases.append(("value", start_index - 1, index + 1))
        elif token in CLAUSE_WORDS and not open_indexes:
            phrases.append((token, index, len(tokens)))
        elif token[0].isdigit() or token[-1] == "'":
            phrases.append(("value", index, index + 1))
        elif token[0] in "-+*/<>=~!@#%^&|?":
            phrases.append(("operator", index, index + 1))
        elif token.islower():
            phrases.append(("type" if tokens[index - 1] == "::" else "name", index, index + 1))
    return phrases


class StatementMutator:
    def __init__(self, random, statements):
        self._random = random
        self._phrases = collections.defaultdict(list)
        for tokens in map(split_tokens, statements):
            for kind, start_index, end_index in list_phrases(tokens):
                self._phrases[kind].append(tokens[start_index:end_index])

    def mutate_statement(self, text):
        random, tokens = self._random, split_tokens(text)
        for _ in range(random.choice([1, 1, 1, 2, 3])):
            if not (phrases := list_phrases(tokens)):
                break
            kind, start_index, end_index = random.choice(phrases)
            # A phrase of the same statement has names that exist.
            sources = [[tokens[start:end] for other, start, end in phrases if other == kind]]
            sources.append(self._phrases[kind] or sources[0])
            if kind in ("value", "name"):
                sources.append([split_tokens(value) for value in BOUNDARY_VALUES])
            tokens[start_index:end_index] = random.choice(random.choice(sources))
        return " ".join(tokens)
