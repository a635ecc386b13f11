"""What the boto3 scripts read from an answer."""

from botocore.exceptions import ClientError


def refusal(call, **arguments):
    """The error code of a call that must fail."""
    try:
        call(**arguments)
    except ClientError as error:
        return error.response["Error"]["Code"]
    raise AssertionError(f"{call.__name__} succeeded with {arguments!r:.1000}")


def position(answer):
    return int(answer["ResponseMetadata"]["HTTPHeaders"]["x-shardwright-position"])
