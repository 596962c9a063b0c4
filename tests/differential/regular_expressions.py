"""Generates regular expressions whose parts can match the same text in several ways."""

ALPHABET = "aaaabbbcAB1 _-\néÉ\u212a\u017f\v"
ATOMS = [*"aaabbbc..Aék", r"\d", r"\w", r"\W", r"\s", r"\S", r"\-", r"\n", r"\x61", r"\u00e9", "[ab]", "[^a]",
         "[a-z]", "[^a-c]", r"[\w-]", r"[^\D]", "[]a]", "[[:upper:]]", "[[:punct:][.a.]]", "[à-ÿ]", "[[=a=]]"]
ASSERTIONS = ["^", "$", r"\A", r"\Z", r"\m", r"\M", r"\y", r"\Y"]
QUANTIFIERS = ["*", "*", "+", "+", "?", "{2}", "{0}", "{1}", "{1,1}", "{0,2}", "{1,3}", "{2,}"]
PREFIXES = [""] * 12 + ["(?i)", "(?n)", "(?p)", "(?w)", "(?mi)", "***:", "***="]


def generate_part(random, depth):
    if random.random() < 0.08:
        return random.choice(ASSERTIONS)
    atom = random.choice(ATOMS)
    if depth > 0 and random.random() < 0.45:
        atom = f"({random.choice(['', '', '?:'])}{generate_alternation(random, depth - 1)})"
    if random.random() < 0.55:
        atom += random.choice(QUANTIFIERS) + random.choice(["", "", "?"])
    return atom


def generate_alternation(random, depth):
    return "|".join("".join(generate_part(random, depth) for _ in range(random.choice([0, 1, 1, 2, 2, 3, 3])))
                    for _ in range(random.choice([1, 1, 1, 2])))


def generate_pattern(random):
    """One pattern in five has a mistyped character, which often makes it invalid."""
    pattern = generate_alternation(random, depth=2)
    if random.random() < 0.2:
        index = random.randint(0, len(pattern))
        pattern = pattern[:index] + random.choice("()[]{}*?-^,:") + pattern[index + random.randint(0, 1):]
    return random.choice(PREFIXES) + pattern


def generate_subject(random):
    alphabet = random.choice([ALPHABET, "aab"])
    return "".join(random.choices(alphabet, k=random.randint(0, 8)))
